# Credentials

**Root cause.** Credentials were known by the directory that held them, which users copy and replace; and some ports trusted a peer before they had checked its role.

[The index](../../INDEX.md) lists the entries of this folder.
