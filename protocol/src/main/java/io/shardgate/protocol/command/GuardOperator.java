package io.shardgate.protocol.command;

/** The operator of {@code REQUIRE}, {@code REQUIRELEN} or {@code REQUIREVALUE}. */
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

    /** Returns the operator of a {@code REQUIRELEN} step, after checking its count. */
    public static GuardOperator parseLengthOperator(byte[][] arguments) {
        GuardOperator operator = Arguments.findKeyword(arguments[2], OPERATORS);
        if (operator == null || operator == EXISTS || operator == MISSING) {
            throw new CommandException("ERR REQUIRELEN operator " + Arguments.quoteArgument(arguments[2])
                    + " must be EQ, NE, LT, LE, GT or GE");
        }
        Arguments.parseInteger(arguments[3]);
        return operator;
    }

    /** Returns the operator of a {@code REQUIREVALUE} step. */
    public static GuardOperator parseValueOperator(byte[][] arguments) {
        GuardOperator operator = Arguments.findKeyword(arguments[2], OPERATORS);
        if (operator == null || (operator != EQ && operator != NE)) {
            throw new CommandException(
                    "ERR REQUIREVALUE operator " + Arguments.quoteArgument(arguments[2]) + " must be EQ or NE");
        }
        return operator;
    }

    public boolean compareIntegers(long value, long operand) {
        return switch (this) {
            case EQ, INTEQ -> value == operand;
            case NE, INTNE -> value != operand;
            case LT -> value < operand;
            case LE -> value <= operand;
            case GT -> value > operand;
            case GE -> value >= operand;
            case EXISTS, MISSING -> throw new IllegalStateException("operator=" + this + " has no operand");
        };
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
