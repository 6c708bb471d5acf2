# A replaced input was read with its old header

- **Found by:** a tester, which is a model.
- **How it showed:** A link was switched during `submit`, and the result was that of neither version.
- **Cause:** Every reader opened its path several times, and assumed that it was one file.
- **Fix:** An `InputFile` has the device, inode, size, modification time and change time from before the first read. `InputReader`
  compares them at each open and after each read, so no byte of another version reaches a job. All files of an input are recorded
  before any is read.
- **Test:** `test_change_after_any_read_is_an_error` in `test_input_integrity.py`.
- **Cost:** One `fstat` for each read. A `chmod` or a new hard link during the read also exits with 2.
- **Other options:** The modification time alone would miss a writer that sets it back, as `cp -p` can.
