package model

// MinBandwidthDemand is the part of a tenant's bandwidth limit that a gateway without traffic demands.
const MinBandwidthDemand = 1.0 / 256
