"""Runs a command in private namespaces."""

# The kernel ends the nodes with the shell.
UNSHARE_COMMAND = ("unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc")
