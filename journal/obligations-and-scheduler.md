# One table of obligations, and one scheduler
