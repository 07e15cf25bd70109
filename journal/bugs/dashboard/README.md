# The dashboard and status

The page inferred what it should have been told: which controllers exist, whose answer it got, and what a job was doing. No result or stored data was affected.
