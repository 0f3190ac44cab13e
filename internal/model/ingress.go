package model

// DefaultIngressRange is the prefix from which gateways lease their addresses, unless the provider names another.
const DefaultIngressRange = "198.19.240.0/20"
