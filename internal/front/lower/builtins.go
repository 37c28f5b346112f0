package lower

import "instep/internal/front/ir"

// builtin is an operator that the back ends implement.
type builtin struct {
	op     ir.Op
	params []int // the arity of each parameter
	truth  int64 // of an OpBool
	text   string
	// unsupported says that the name exists, but cannot be evaluated.
	unsupported bool
	// replacement is what the configuration puts in its place.
	replacement entity
}

func (b *builtin) arities() []int { return b.params }

func prim(op ir.Op, params int) builtin { return builtin{op: op, params: make([]int, params)} }

func native(name string, params int) builtin {
	return builtin{op: ir.OpNative, text: name, params: make([]int, params)}
}

func unevaluable(params int) builtin { return builtin{unsupported: true, params: make([]int, params)} }

// language has the operators that need no module.
var language = map[string]builtin{
	"TRUE": {op: ir.OpBool, truth: 1}, "FALSE": {op: ir.OpBool},
	"BOOLEAN": prim(ir.OpBooleans, 0), "STRING": prim(ir.OpStrings, 0),
	`/\`: prim(ir.OpAnd, 2), `\/`: prim(ir.OpOr, 2), "~": prim(ir.OpNot, 1),
	"=>": prim(ir.OpImplies, 2), "<=>": prim(ir.OpEquiv, 2), "=": prim(ir.OpEq, 2), "#": prim(ir.OpNe, 2),
	`\in`: prim(ir.OpIn, 2), `\notin`: prim(ir.OpNotIn, 2), `\subseteq`: prim(ir.OpSubsetEq, 2),
	`\cup`: prim(ir.OpUnion, 2), `\cap`: prim(ir.OpIntersect, 2), `\`: prim(ir.OpMinus, 2), `\X`: prim(ir.OpProduct, 2),
	"SUBSET": prim(ir.OpPowerSet, 1), "UNION": prim(ir.OpBigUnion, 1), "DOMAIN": prim(ir.OpDomain, 1),
	"'": prim(ir.OpPrime, 1), "UNCHANGED": prim(ir.OpUnchanged, 1), "ENABLED": prim(ir.OpEnabled, 1),
	"[]": prim(ir.OpAlways, 1), "<>": prim(ir.OpEventually, 1), "~>": prim(ir.OpLeadsTo, 2), `\cdot`: prim(ir.OpCompose, 2),
}

// builtins has the built-in operators of each standard module. One takes the
// place of the module's own definition of that name, if there is one.
var builtins = map[string]map[string]builtin{
	"Naturals": {
		"Nat": prim(ir.OpNat, 0), "+": prim(ir.OpAdd, 2), "-": prim(ir.OpSub, 2), "*": prim(ir.OpMul, 2),
		`\div`: prim(ir.OpDiv, 2), "%": prim(ir.OpMod, 2), "^": prim(ir.OpPow, 2), "..": prim(ir.OpRange, 2),
		"<": prim(ir.OpLt, 2), "<=": prim(ir.OpLe, 2), ">": prim(ir.OpGt, 2), ">=": prim(ir.OpGe, 2),
	},
	"Integers": {"Int": prim(ir.OpInts, 0), "-.": prim(ir.OpNeg, 1)},
	"Reals":    {"Real": unevaluable(0), "/": unevaluable(2), "Infinity": unevaluable(0)},
	"Sequences": {
		"Seq": prim(ir.OpSeqSet, 1), "Len": prim(ir.OpLen, 1), "Append": prim(ir.OpAppend, 2), `\o`: prim(ir.OpConcat, 2),
		"Head": prim(ir.OpHead, 1), "Tail": prim(ir.OpTail, 1), "SubSeq": prim(ir.OpSubSeq, 3),
		"SelectSeq": {op: ir.OpSelectSeq, params: []int{0, 1}},
	},
	"FiniteSets": {"Cardinality": prim(ir.OpCardinality, 1), "IsFiniteSet": prim(ir.OpIsFiniteSet, 1)},
	"TLC": {
		":>": prim(ir.OpPair, 2), "@@": prim(ir.OpMerge, 2), "Print": prim(ir.OpPrint, 2), "PrintT": prim(ir.OpPrint, 1),
		"Assert": prim(ir.OpAssert, 2), "ToString": prim(ir.OpToString, 1), "Permutations": prim(ir.OpPermutations, 1),
		"SortSeq": {op: ir.OpSortSeq, params: []int{0, 2}}, "TLCGet": prim(ir.OpTLCGet, 1), "TLCSet": prim(ir.OpTLCSet, 2),
		"Any": unevaluable(0),
	},
	"TLCExt": {
		"AssertError": native("AssertError", 2), "TLCFP": native("TLCFP", 1), "TLCModelValue": native("TLCModelValue", 1),
		"TLCGetOrDefault": prim(ir.OpTLCGet, 2), "TLCEvalDefinition": unevaluable(1), "Trace": native("Trace", 0),
	},
	"Randomization": {
		"RandomSubset": native("RandomSubset", 2), "RandomSetOfSubsets": native("RandomSetOfSubsets", 3),
	},
	"Json": {
		"ToJson": native("ToJson", 1), "ToJsonArray": native("ToJsonArray", 1), "ToJsonObject": native("ToJsonObject", 1),
		"JsonDeserialize": native("JsonDeserialize", 1), "ndJsonDeserialize": native("ndJsonDeserialize", 1),
		"JsonSerialize": native("JsonSerialize", 2), "ndJsonSerialize": native("ndJsonSerialize", 2),
	},
	"Instep": {
		"IsInt": prim(ir.OpIsInt, 1), "ToInt": prim(ir.OpToInt, 1), "FromInt": prim(ir.OpFromInt, 1),
		"AddFits": prim(ir.OpAddFits, 2), "Expect": prim(ir.OpExpect, 2), "Size": prim(ir.OpSize, 1), "Remove": prim(ir.OpRemove, 2),
		"RemoveAll": prim(ir.OpRemoveAll, 2), "Bucket": prim(ir.OpBucket, 3), "NewLog": prim(ir.OpNewLog, 1),
		"Fingerprint": prim(ir.OpFingerprint, 1), "InOrder": prim(ir.OpInOrder, 1),
		"Pack": prim(ir.OpPack, 1), "Unpack": prim(ir.OpUnpack, 1), "PackInt": prim(ir.OpPackInt, 1), "UnpackInt": prim(ir.OpUnpackInt, 1),
		"Encode": prim(ir.OpPack, 2), "Decode": prim(ir.OpUnpack, 2),
		"ClusterSlot": prim(ir.OpClusterSlot, 1), "SlotKey": prim(ir.OpSlotKey, 1), "Sha256": prim(ir.OpSha256, 1),
		"LogBase": prim(ir.OpLogBase, 1), "LogLast": prim(ir.OpLogLast, 1), "LogAt": prim(ir.OpLogAt, 2),
		"LogSlice": prim(ir.OpLogSlice, 3), "LogAppend": prim(ir.OpLogAppend, 2), "LogConcat": prim(ir.OpLogConcat, 2),
		"LogTruncate": prim(ir.OpLogTruncate, 2), "LogDrop": prim(ir.OpLogDrop, 2), "Flushed": prim(ir.OpFlushed, 1),
	},
}

// defaultInitValue is the model value of a variable declared without a value.
const defaultInitValue = "defaultInitValue"
