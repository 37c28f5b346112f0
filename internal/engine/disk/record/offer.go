package record

import "instep/runtime/wire"

// Offer is one thing that a resource had for a node's steps when they were idle, or when one failed.
// It is written as Uint resource, a byte for the kind, Uint N, Uint Seq and String Body.
type Offer struct {
	Resource int
	Kind     OfferKind
	N, Seq   uint64
	Body     string
}

// OfferKind says what an Offer's fields mean. A resource without an Offer has nothing to read.
type OfferKind uint8

// The kinds.
const (
	// OfferWaiting: N messages, or requests and closings, wait. Some of those that a step may be given first have their own Offers.
	OfferWaiting OfferKind = iota
	// OfferMessage: Body is the next message of one sender and lane.
	OfferMessage
	// OfferRequest: Body is the next request of connection N, and has the number Seq. N is as in a Call.
	OfferRequest
	// OfferClosing: connection N has closed, and its requests have been read.
	OfferClosing
	// OfferExpired: the timer has expired.
	OfferExpired
	// OfferRoom: the reliable link takes at least N more messages for each destination.
	OfferRoom
)

// AppendOffer appends o.
func AppendOffer(b []byte, o Offer) []byte {
	b = append(wire.AppendUint(b, uint64(o.Resource)), byte(o.Kind))
	return wire.AppendString(wire.AppendUint(wire.AppendUint(b, o.N), o.Seq), o.Body)
}

// ReadOffers reads all the Offers in data, for a schema that has this many resources. It reports whether they are well formed.
func ReadOffers(data string, resources int) (offers []Offer, ok bool) {
	for r := wire.NewReader(data); r.Rest() != ""; {
		resource := r.Uint()
		o := Offer{Resource: int(resource), Kind: OfferKind(r.Byte()), N: r.Uint(), Seq: r.Uint(), Body: r.Text()}
		if r.Bad() || resource >= uint64(resources) || o.Kind > OfferRoom {
			return nil, false
		}
		offers = append(offers, o)
	}
	return offers, true
}
