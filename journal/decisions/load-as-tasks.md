# The load as tasks

Date: 2027-01-08. Status: standing.
