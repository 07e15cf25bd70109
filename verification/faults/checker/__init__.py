"""Checks a running Tessera from outside, against the promises listed in ../promises.md."""
