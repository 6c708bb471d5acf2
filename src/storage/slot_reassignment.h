// Repair by margin: which node holds the slot of a node that is down. Part of the stored format, like
// stripe.h.
#pragma once

#include "storage/roster.h"

namespace dfamin::storage {

/// Returns the stripes of the placement version of `roster`, with a slot for each member.
std::vector<Stripe> build_member_stripes(const Roster& roster, StripeLayout layout);

/// Adapts the `stripes` of the placement version `version` to a later `roster`, whose topology is not empty.
///
/// A slot returns to its node as soon as that runs. The slots of an absent node move together, and only to a
/// node outside their stripe: at once to one that has no slot in `stripes`, and otherwise while the stripe's
/// margin (live slots minus data fragments) is below a third of its width. An outage adds no slots.
/// While all members run, the slots of retired nodes move to any node until the stripe survives each
/// tolerated loss. If that is not enough, it gets further slots, which kByWorstLoss releases once they are
/// unnecessary.
///
/// An evacuation instead gives every slot to a running node, several if necessary, and adds parity until the
/// running nodes survive each tolerated loss.
void reassign_slots(std::vector<Stripe>& stripes, const Roster& roster, std::uint32_t version,
                    StripeLayout layout);

}  // namespace dfamin::storage
