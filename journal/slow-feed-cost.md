# The cost of slow feeds on many small edges

## Question for a 32-core machine

Where does the CPU time of `thousand-nodes.toml` go at its peak, and what does the edges' crash add? Reduced copies have
one region, and have not shown the collapse that follows that crash.
