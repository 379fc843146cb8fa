# Text rows on twelve machines

## Question

One machine holds one replica of the text workload, whose searches are bound by the memory bandwidth that its other work shares. Only separate machines show a quorum of seven at 70 MB/s of log,
the leader's fan-out, TLS on 1.6 GB/s of responses, and retries that reach another replica. At which rate does every window pass, what makes writes late, and how much is answered on time at twice that rate?
The smallest cluster for that is the target's own: twelve 8-core servers and eight load machines, with two spares.
