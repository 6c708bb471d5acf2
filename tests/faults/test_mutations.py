"""Every mutation still applies to the sources."""

import pytest
from support.local_cluster import PROJECT_DIRECTORY

from .mutations import MUTATIONS, apply_edit


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_changes_the_sources(name):
    for edit in MUTATIONS[name].edits:
        text = (PROJECT_DIRECTORY / edit.path).read_text()
        assert apply_edit(edit, text) != text
