"""Records for shard files."""

from .reference_shards import MAX_ID, Records

WIDE_ID = 3 << 40 | 5
WIDE_NAME = "3298534883333 (0x30000000005)"
COMPLETE = Records(2, WIDE_ID, 0, [(7, 1)], [(WIDE_ID, 0, 7), (WIDE_ID, 1, WIDE_ID), (7, 0, 7), (7, 1, 7)])


def make_random_records(generator, id_count, symbol_count, flags):
    """Has the extreme IDs and rules, duplicates, and a state that receives 30% of the transitions."""
    ids = [0, MAX_ID, *(generator.choice([index + 1, generator.getrandbits(64), index % 7 << 40 | index + 1])
                        for index in range(id_count))]
    ids = list(dict.fromkeys(generator.sample(ids, id_count)))
    records = Records(symbol_count, generator.choice(ids), flags)
    for state in ids:
        rules = generator.sample([0, 1, 2, 256, 2**32 - 1], generator.choice([0, 0, 0, 1, 1, 2, 3]))
        records.matches += [(state, rule) for rule in rules]
        records.transitions += [(state, symbol, ids[0] if generator.random() < 0.3 else generator.choice(ids))
                                for symbol in range(symbol_count) if not flags or generator.random() < 0.7]
    records.matches += generator.sample(records.matches, len(records.matches) // 5)
    records.transitions += generator.sample(records.transitions, len(records.transitions) // 5)
    return records
