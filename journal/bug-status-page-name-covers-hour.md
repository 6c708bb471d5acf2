# The job name covered the hour of a time

- **Found by:** a tester, which is a model.
- **How it showed:** At 390 px and scrolled to the right, 02:06:25 read as 06:25.
- **Cause:** The fixed first column had no visible edge.
- **Fix:** It has one, so a covered cell looks cut off.
- **Test:** `test_refresh_keeps_scroll_positions_and_selection_and_marks_a_stale_page` in `test_status_page.py`.
- **Cost:** The reader must still scroll to see the whole time.
