# The documented recovery deleted the only labels

- **Found by:** a tester, which is a model.
- **How it showed:** A killed `minimize a.csv -o a.csv` could not be repeated, and the documents said to remove the hidden files.
- **Cause:** Its input was the placeholder, which named only the old labels.
- **Fix:** Both versions are kept, and the placeholder has the inode, size and modification time of the main file for each.
  A command restores the companions of its output before it reads its input.
- **Test:** `test_interrupted_command_that_works_in_place_can_be_repeated` in `test_output_groups.py`.
- **Cost:** If the main file was copied or edited since the kill, neither version matches, and the error says which to rename.
