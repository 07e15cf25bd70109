# Names travel during the scan

Date: 2027-01-10. Status: standing.
