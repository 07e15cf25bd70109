"""Right answers, worked out from the documents' definitions alone."""
