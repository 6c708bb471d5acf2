# The job name covered the hour of a time

- **Found by:** a tester, which is a model.
- **How it showed:** At 390 px and scrolled to the right, 02:06:25 read as 06:25.
- **Cause:** The first column stayed in place, and covered the others.
- **Fix:** It scrolls with them. A first fix only gave it a visible edge.
- **Test:** `test_refresh_keeps_scroll_positions_and_selection_and_marks_a_stale_page` in `test_status_page.py`.
- **Cost:** The name scrolls out of view.
