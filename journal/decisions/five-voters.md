# Five voters in place of the witness

Date: 2027-01-08. Status: standing.
