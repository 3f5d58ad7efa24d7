package leader

const BatchPeriod, MaxOpeningStarts = batchPeriod, maxOpeningStarts
