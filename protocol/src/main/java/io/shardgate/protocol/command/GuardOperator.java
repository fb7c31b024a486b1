package io.shardgate.protocol.command;

/** The operator of {@code REQUIRE key field operator [value]}. */
public enum GuardOperator {
    EQ,
    NE,
    /** Like {@link #EQ}, but compares integers, as the operators from here to {@link #GE} do. */
    INTEQ,
    INTNE,
    LT,
    LE,
    GT,
    GE,
    EXISTS,
    MISSING;

    private static final GuardOperator[] OPERATORS = values();

    /** Returns the operator of a {@code REQUIRE} step, after checking its value argument. */
    public static GuardOperator parseOperator(byte[][] arguments) {
        for (GuardOperator operator : OPERATORS) {
            if (Arguments.isKeyword(arguments[3], operator.name())) {
                operator.checkOperand(arguments);
                return operator;
            }
        }
        throw new CommandException("ERR REQUIRE operator " + Arguments.quoteArgument(arguments[3])
                + " must be EQ, NE, INTEQ, INTNE, LT, LE, GT, GE, EXISTS or MISSING");
    }

    private void checkOperand(byte[][] arguments) {
        boolean hasOperand = this != EXISTS && this != MISSING;
        if (arguments.length != (hasOperand ? 5 : 4)) {
            throw new CommandException("ERR REQUIRE " + name() + " takes " + (hasOperand ? "one value" : "no value")
                    + ", not " + (arguments.length - 4));
        }
        if (hasOperand && this != EQ && this != NE) {
            Arguments.parseInteger(arguments[4]);
        }
    }
}
