# Scheduling background disk work
