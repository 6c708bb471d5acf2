# The manual was silent on a partial restore and on a repeated `cluster add`

- **Found by:** a tester, which is a model.
- **How it showed:** Four of five nodes were restored. The fifth started with its current data, as the manual's advice on silent voters suggests, and the restored results were deleted.
  The backup was intact. Also, a second `cluster add HOST` before the first node's start printed the same node, against docs/reference/commands.md.
- **Cause:** Both are by design. The voters cannot tell a partial restore from old disks, which must lose no write, and `add` must be safe to repeat.
- **Fix:** Only the manual changed.
- **Test:** The schedule `stale_quorum`, and `test_repeated_addition_completes_the_client_configuration`, show the behavior.
- **Cost:** None.
