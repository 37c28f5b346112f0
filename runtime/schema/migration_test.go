package schema

import "testing"

func TestANewFieldMustBeInEveryRecordOfItsKind(t *testing.T) {
	storing := func(migrations []Migration, shapes ...[]Field) *Schema {
		log := &Type{Kind: Seq, Elem: &Type{Kind: Union, Shapes: shapes}}
		return &Schema{Migrations: migrations, Roles: []Role{{Vars: []Var{{Name: "log", Durable: true, Type: log}}}}}
	}
	field := func(name string) Field { return Field{Name: name, Type: &Type{Kind: Int}} }
	old, gained, other := []Field{field("op")}, []Field{field("expires"), field("op")}, []Field{field("term")}
	expiry := []Migration{{Name: "expiry", Fields: Fields{"expires": {0}}}}
	for isWhole, next := range map[bool]*Schema{true: storing(expiry, gained, other), false: storing(expiry, gained, old, other)} {
		route, err := RouteBetween(storing(nil, old, other), next)
		if err != nil {
			t.Fatal(err)
		} else if err := route.RequireWhole(); (err == nil) != isWhole {
			t.Errorf("it is whole: %v; but the route gives %v", isWhole, err)
		}
	}
}
