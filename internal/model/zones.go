package model

// MinHeadroomRatio is the share of the other zones' mean headroom below which a gateway in the VM's zone is not
// preferred. Headroom is the free share of a gateway's capacity.
const MinHeadroomRatio = 0.75
