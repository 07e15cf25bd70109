# Spare results for a load that keeps being interrupted

Date: 2027-01-10. Status: standing.
