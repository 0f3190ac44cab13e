package model

// ServerNamePort is the public port that the services with a TLS mode share.
const ServerNamePort = 443
