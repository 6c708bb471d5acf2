# A reused name returned the old result after the new upload had died

Found by a tester, which is a model. The second night's upload was killed, and `submit` and `download` returned the first night's result.

**Cause.** Rows are compared in an upload's last request, and only the client recorded a refusal, after its final error.

**Fix.** The node records a refusal before it answers 409. An upload to a sealed job announces itself before it reads a row, and stays an
`unconfirmed_upload` until a comparison covers its states.

**Designs that I rejected.** A plain mark fails every `wait` that overlaps a harmless duplicate upload, so an upload renews its mark, and
commands wait while it does. A request that a paused node applies late would mark the job for good, so the marking request has the job's ID
and an upload ID, which the last request retires. A group of small parts can conflict with equal parts of another uploader; that conflict is
not recorded.

**Cost.** Two more requests for each command, and one for each 128 parts. A command takes 10 s to conclude that an upload has died.

**Tests.** `test_input_marks.py`.
